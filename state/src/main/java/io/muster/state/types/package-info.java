/** The types that a group knows. The primary runs the code of deployed ones, and replicas store and check the outcome. */
package io.muster.state.types;
