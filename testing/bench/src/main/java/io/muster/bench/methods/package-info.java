/** Times every method of every object. */
package io.muster.bench.methods;
