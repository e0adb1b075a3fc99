package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The PEM files of a self-signed certificate for 127.0.0.1, and of its key. */
record SelfSignedIdentity(Path certificateFile, Path keyFile) {
  static SelfSignedIdentity createFiles(Path directory, String name) throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-ext", "san=ip:127.0.0.1"));
    command.addAll(List.of("-alias", name, "-dname", "CN=" + name));
    command.addAll(List.of("-keystore", storeFile.toString(), "-storepass", "password"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    return new SelfSignedIdentity(
        Files.writeString(
            directory.resolve(name + ".pem"),
            formatPem("CERTIFICATE", store.getCertificate(name).getEncoded())),
        Files.writeString(
            directory.resolve(name + "-key.pem"),
            formatPem("PRIVATE KEY", store.getKey(name, password).getEncoded())));
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content));
  }
}
