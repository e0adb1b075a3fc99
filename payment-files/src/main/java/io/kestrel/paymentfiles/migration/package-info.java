/** Keeps files from paying again what a release before 0.4.0 paid. A new bank never runs this. */
@NullMarked
package io.kestrel.paymentfiles.migration;

import org.jspecify.annotations.NullMarked;
