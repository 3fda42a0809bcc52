/** Keys, results and refusals, which all the other packages use. */
package io.muster.objects.values;
