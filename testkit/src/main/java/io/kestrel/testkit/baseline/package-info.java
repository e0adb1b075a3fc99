/**
 * Other designs, for comparison. Each breaks a promise or a limit, so only the test harness selects
 * one. The merges, for example, stop all regions when one loses its quorum, which breaks P6.
 */
@NullMarked
package io.kestrel.testkit.baseline;

import org.jspecify.annotations.NullMarked;
