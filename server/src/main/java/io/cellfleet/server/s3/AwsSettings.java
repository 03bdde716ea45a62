package io.cellfleet.server.s3;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;

/**
 * One client's region, and the profile that has its credentials. The AWS SDK's default chain
 * replaces each that is null.
 */
public record AwsSettings(@Nullable String region, @Nullable String profile) {
  public static final AwsSettings DEFAULT = new AwsSettings(null, null);

  AwsCredentialsProvider createCredentialsProvider() {
    return profile == null
        ? DefaultCredentialsProvider.builder().build()
        : ProfileCredentialsProvider.create(profile);
  }
}
