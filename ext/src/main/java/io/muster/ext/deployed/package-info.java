/** Users' own types. The primary runs their code, and replicas store and check the outcome. */
package io.muster.ext.deployed;
