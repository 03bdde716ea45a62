package io.cellfleet.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** The content of a certificate chain file and of its key file. No message quotes the key. */
record PemFiles(Path certificateFile, String certificateText, Path keyFile, String keyText) {

  private static final Map<String, String> SIGNATURES_BY_KEY_ALGORITHM =
      Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");

  static PemFiles readFiles(Path certificateFile, Path keyFile) throws IOException {
    return new PemFiles(
        certificateFile,
        readText("--tls-certificate", certificateFile),
        keyFile,
        readText("--tls-key", keyFile));
  }

  SslContext buildServerContext() throws IOException {
    List<X509Certificate> chain = parseChain();
    PrivateKey key = parseKey();
    verifyKeyMatches(key, chain.getFirst());

    return SslContextBuilder.forServer(key, chain)
        .protocols(SslProtocols.TLS_v1_3, SslProtocols.TLS_v1_2)
        .build();
  }

  /** Describes the first certificate if the wall clock is outside its validity period. */
  Optional<String> findValidityError() throws IOException {
    try {
      parseChain().getFirst().checkValidity();
      return Optional.empty();
    } catch (CertificateException e) {
      return Optional.of(
          "--tls-certificate %s is outside its validity period: %s"
              .formatted(certificateFile, e.getMessage()));
    }
  }

  @Override
  public String toString() {
    return certificateFile + " and " + keyFile;
  }

  private static String readText(String flag, Path file) throws IOException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw new IOException("Cannot read %s %s".formatted(flag, file), e);
    }
  }

  private List<X509Certificate> parseChain() throws IOException {
    List<X509Certificate> chain = new ArrayList<>();
    try (var parser = new PEMParser(new StringReader(certificateText))) {
      for (Object block; (block = parser.readObject()) != null; ) {
        if (block instanceof X509CertificateHolder certificate) {
          chain.add(new JcaX509CertificateConverter().getCertificate(certificate));
        }
      }
    } catch (IOException | CertificateException | RuntimeException e) {
      throw new IOException("Cannot parse --tls-certificate " + certificateFile, e);
    }
    if (chain.isEmpty()) {
      throw new IOException(
          "--tls-certificate %s has no PEM block 'BEGIN CERTIFICATE'".formatted(certificateFile));
    }
    return chain;
  }

  /** Accepts PKCS #8, and also PKCS #1 and SEC 1, which cert-manager writes by default. */
  private PrivateKey parseKey() throws IOException {
    try (var parser = new PEMParser(new StringReader(keyText))) {
      for (Object block; (block = parser.readObject()) != null; ) {
        Object content = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (content instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    } catch (IOException | RuntimeException e) {
      throw new IOException("Cannot parse --tls-key " + keyFile, e);
    }
    throw new IOException("--tls-key %s has no unencrypted PEM private key".formatted(keyFile));
  }

  /** Netty accepts a key of another certificate, and every handshake then fails. */
  private void verifyKeyMatches(PrivateKey key, X509Certificate certificate) throws IOException {
    String algorithm = SIGNATURES_BY_KEY_ALGORITHM.get(key.getAlgorithm());
    if (algorithm == null) {
      throw new IOException(
          "--tls-key %s has algorithm=%s, expected RSA or EC"
              .formatted(keyFile, key.getAlgorithm()));
    }
    String mismatch =
        "--tls-key %s does not match the first certificate in %s"
            .formatted(keyFile, certificateFile);
    try {
      Signature signer = Signature.getInstance(algorithm);
      signer.initSign(key);
      byte[] signature = signer.sign();
      signer.initVerify(certificate.getPublicKey());
      if (!signer.verify(signature)) {
        throw new IOException(mismatch);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(mismatch, e);
    }
  }
}
