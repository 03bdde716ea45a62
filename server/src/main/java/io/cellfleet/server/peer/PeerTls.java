package io.cellfleet.server.peer;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The TLS 1.3 settings of peer connections, and this process's self-signed certificate, whose key
 * exists only in memory. {@code journal/peer-encryption.md} has the measurements.
 *
 * <p>TLS itself accepts any certificate here. The {@link Handshake} that follows authenticates it,
 * and nothing confidential is sent until then.
 *
 * <p>Thread-safe.
 */
final class PeerTls {
  /** Shared with the warm-up's nodes, so that a process generates one key. */
  private static final Supplier<PeerTls> INSTANCE = Suppliers.memoize(PeerTls::new);

  private final SslContext callerContext;
  private final SslContext targetContext;
  private final ByteString localCertificate;

  private PeerTls() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      X509Certificate certificate = createCertificate(keys);
      localCertificate = ByteString.copyFrom(certificate.getEncoded());
      // Netty puts the key into a store in memory, which as PKCS12 spends 80 ms on encrypting it.
      targetContext =
          buildContext(
              SslContextBuilder.forServer(keys.getPrivate(), certificate).keyStoreType("JKS"));
      callerContext =
          buildContext(
              SslContextBuilder.forClient()
                  .trustManager(InsecureTrustManagerFactory.INSTANCE)
                  .endpointIdentificationAlgorithm(null));
    } catch (GeneralSecurityException | OperatorCreationException | SSLException e) {
      throw new IllegalStateException("Cannot initialize TLS for peer connections", e);
    }
  }

  /** The first call loads a native library and generates a key, so it is not for the event loop. */
  static PeerTls getInstance() {
    return INSTANCE.get();
  }

  /** The handler is given no host name, so it never resumes a session. */
  SslHandler createCallerHandler(Channel channel) {
    return callerContext.newHandler(channel.alloc());
  }

  SslHandler createTargetHandler(Channel channel) {
    return targetContext.newHandler(channel.alloc());
  }

  /** Returns the DER encoding of the certificate that this process presents as a target. */
  ByteString getLocalCertificate() {
    return localCertificate;
  }

  /**
   * Returns the DER encoding of the certificate whose key the other end of {@code channel} holds.
   */
  static ByteString getRemoteCertificate(Channel channel) {
    try {
      SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
      return ByteString.copyFrom(engine.getSession().getPeerCertificates()[0].getEncoded());
    } catch (SSLPeerUnverifiedException | CertificateEncodingException e) {
      throw new CorruptedFrameException("Authentication failed: the target has no certificate", e);
    }
  }

  private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
    return builder
        // SslHandler releases a reference-counted engine, which therefore needs no finalizer.
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
        .protocols(SslProtocols.TLS_v1_3)
        // Netty's default adds ML-KEM, which makes a connection cost a third more CPU.
        .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
        .build();
  }

  /** Nothing checks the name or the validity period, so a wrong clock cannot fail a handshake. */
  private static X509Certificate createCertificate(KeyPair keys)
      throws GeneralSecurityException, OperatorCreationException {
    var name = new X500Name("CN=cellfleet-peer");
    var builder =
        new JcaX509v3CertificateBuilder(
            name,
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(Instant.parse("9999-12-31T23:59:59Z")),
            name,
            keys.getPublic());
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }
}
