package io.cellfleet.server.testing;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import javax.net.ssl.SSLContext;

/** Self-signed certificates for {@code localhost}, and JDK contexts that use them. */
public final class TestCertificates {
  private TestCertificates() {}

  public static CertificateBuilder createBuilder() {
    return new CertificateBuilder()
        .subject("CN=test")
        .addSanDnsName("localhost")
        .setIsCertificateAuthority(true);
  }

  /** Returns a context that presents a new certificate and accepts any. */
  public static SSLContext createTrustAllContext() throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        createBuilder().buildSelfSigned().toKeyManagerFactory().getKeyManagers(),
        InsecureTrustManagerFactory.INSTANCE.getTrustManagers(),
        null);
    return context;
  }
}
