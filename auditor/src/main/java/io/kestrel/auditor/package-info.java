/** Audits and exports the whole ledger, and verifies backups. */
@NullMarked
package io.kestrel.auditor;

import org.jspecify.annotations.NullMarked;
