/** The stores of archives: a directory, or an S3 bucket. */
@NullMarked
package io.kestrel.storage.archive;

import org.jspecify.annotations.NullMarked;
