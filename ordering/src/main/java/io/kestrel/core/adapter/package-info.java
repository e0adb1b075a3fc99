/** What ordering publishes to execution, and the receivers of execution's calls. */
@NullMarked
package io.kestrel.core.adapter;

import org.jspecify.annotations.NullMarked;
