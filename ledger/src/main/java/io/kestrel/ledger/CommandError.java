package io.kestrel.ledger;

import io.kestrel.protocol.entry.ResultCode;

/**
 * Why a command is dropped or fails.
 *
 * @param operationIndex the operation that fails; 0 if the command as a whole is at fault
 * @param detail for people; it is not recorded, so its wording may change
 */
public record CommandError(ResultCode code, int operationIndex, String detail) {}
