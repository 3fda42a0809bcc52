/** The fault suite's scenarios, and the real clusters that they break. */
package io.muster.tools.faults;
