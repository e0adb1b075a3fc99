package io.kestrel.core.stage;

/** A refusal with a message that names the parameter and its actual and expected values. */
public record Refusal(RefusalCode code, String detail) {
  public static Refusal create(RefusalCode code, String detailFormat, Object... arguments) {
    return new Refusal(code, detailFormat.formatted(arguments));
  }
}
