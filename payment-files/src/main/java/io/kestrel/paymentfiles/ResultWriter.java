package io.kestrel.paymentfiles;

import java.io.IOException;
import java.io.Writer;

/** Writes the answer to a payment file, one result at a time in the file's order. */
interface ResultWriter {
  void writeResult(InstructionResult result) throws IOException;

  /** Ends the document. The caller closes the output. */
  default void finish() throws IOException {}

  /** Starts the kind of answer that a file which has been read calls for. */
  interface Factory {
    ResultWriter createWriter(Writer output) throws IOException;
  }
}
