package io.kestrel.command.profile;

import io.kestrel.support.InputException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a {@link ClientProfile}. */
public final class ProfileOptions {
  @Option(
      names = "--profile",
      paramLabel = "FILE",
      defaultValue = "${env:KESTREL_PROFILE}",
      description = "The client profile. Default: the file that KESTREL_PROFILE names.")
  private @Nullable Path profileFile;

  @Option(
      names = "--skip-consistency-proof",
      description =
          "Read without the proof that the ledger extends the state file's, if an archive is down.")
  private boolean skipsConsistencyProof;

  public boolean hasProfile() {
    return profileFile != null;
  }

  public ClientProfile readProfile() {
    if (profileFile == null) {
      throw new InputException(
          "no client profile: pass --profile FILE or set KESTREL_PROFILE; 'kestrel dev up' writes"
              + " samples to DIR/clients");
    }
    return ClientProfile.read(profileFile).withConsistencyProofSkipped(skipsConsistencyProof);
  }
}
