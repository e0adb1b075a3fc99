package io.kestrel.client.pkcs11;

import static io.kestrel.client.pkcs11.HsmException.createConfigurationError;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EC_POINT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_ID;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKK_EC_EDWARDS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EC_EDWARDS_KEY_PAIR_GEN;

import io.kestrel.protocol.crypto.PublicKey;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.KeyPairTemplate;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.Session;

/** Finds and creates the two objects of an Ed25519 key pair in a token. */
final class KeyObjects {
  /** The DER encoding of the object identifier 1.3.101.112. */
  private static final byte[] ED25519_PARAMETERS = HexFormat.of().parseHex("06032b6570");

  private static final int GENERATED_ID_SIZE_BYTES = 16;

  private KeyObjects() {}

  static long findPrivateKey(Session session, Pkcs11Uri uri) throws PKCS11Exception {
    AttributeVector template = addNames(AttributeVector.newPrivateKey(CKK_EC_EDWARDS), uri);
    return findObject(session, uri, template, "private");
  }

  static PublicKey readPublicKey(Session session, Pkcs11Uri uri, long privateKeyHandle)
      throws PKCS11Exception {
    byte[] id = session.getAttrValues(privateKeyHandle, CKA_ID).id();
    AttributeVector template = AttributeVector.newPublicKey(CKK_EC_EDWARDS);
    template = id == null || id.length == 0 ? addNames(template, uri) : template.id(id);
    long handle = findObject(session, uri, template, "public");
    byte[] point = session.getAttrValues(handle, CKA_EC_POINT).ecPoint();
    if (point == null || point.length != PublicKey.SIZE) {
      throw createConfigurationError(uri, "CKA_EC_POINT is not an Ed25519 key of 32 bytes");
    }
    return PublicKey.fromBytes(point);
  }

  static void generateKeyPair(Session session, Pkcs11Uri uri) throws PKCS11Exception {
    String label = uri.findLabel();
    byte[] id = uri.findId();
    if (id == null) {
      id = new byte[GENERATED_ID_SIZE_BYTES];
      new SecureRandom().nextBytes(id);
    }
    // A repeated label or ID would make the URI of the existing key ambiguous.
    if (containsObject(session, AttributeVector.newPrivateKey().id(id))
        || (label != null
            && containsObject(session, AttributeVector.newPrivateKey().label(label)))) {
      throw createConfigurationError(
          uri, "a key with this object or id already exists; choose another");
    }
    KeyPairTemplate template =
        new KeyPairTemplate(CKK_EC_EDWARDS).token(true).signVerify(true).id(id);
    if (label != null) {
      template.labels(label);
    }
    template.publicKey().private_(false).encrypt(false).wrap(false).ecParams(ED25519_PARAMETERS);
    template
        .privateKey()
        .private_(true)
        .sensitive(true)
        .extractable(false)
        .decrypt(false)
        .unwrap(false);
    session.generateKeyPair(new Mechanism(CKM_EC_EDWARDS_KEY_PAIR_GEN), template);
  }

  private static AttributeVector addNames(AttributeVector template, Pkcs11Uri uri) {
    if (uri.findLabel() != null) {
      template.label(uri.findLabel());
    }
    if (uri.findId() != null) {
      template.id(uri.findId());
    }
    return template;
  }

  private static boolean containsObject(Session session, AttributeVector template)
      throws PKCS11Exception {
    return session.findObjectsSingle(template, 1).length > 0;
  }

  private static long findObject(
      Session session, Pkcs11Uri uri, AttributeVector template, String keyClass)
      throws PKCS11Exception {
    long[] handles = session.findObjectsSingle(template, 2);
    if (handles.length != 1) {
      throw HsmException.createMatchError(
          uri,
          "%s Ed25519 %s key matches, expected 1; check object= and id="
              .formatted(handles.length == 0 ? "no" : "more than 1", keyClass));
    }
    return handles[0];
  }
}
