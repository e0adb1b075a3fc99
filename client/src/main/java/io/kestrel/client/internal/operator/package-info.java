/** Polls the voters for an operator's status and membership. Not part of the API. */
@NullMarked
package io.kestrel.client.internal.operator;

import org.jspecify.annotations.NullMarked;
