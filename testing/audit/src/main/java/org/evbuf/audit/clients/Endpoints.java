package org.evbuf.audit.clients;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import javax.net.ssl.SSLParameters;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;

/**
 * How clients reach the nodes and the gateway.
 *
 * @param lastRun workers take no events of later runs
 */
public record Endpoints(
    ClientOptions nodes, HostAndPort gateway, JedisClientConfig redis, OptionalLong lastRun) {
  private static final int TIMEOUT_MS = 60_000;

  /** With a folder from {@code evbuf credentials}, every client is an operator. */
  public static Endpoints of(
      List<String> seeds, InetSocketAddress gateway, @Nullable Path credentials)
      throws IOException {
    ClientOptions nodes = ClientOptions.of(seeds);
    var redis = DefaultJedisClientConfig.builder().timeoutMillis(TIMEOUT_MS);
    if (credentials != null) {
      nodes = nodes.withCredentials(Credentials.load(operatorFile(credentials)));
      JdkSslContext tls =
          (JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(credentials.resolve("ca.pem").toFile())
                  .build();
      redis
          .ssl(true)
          // No check of the name: the certificate lacks the odd loopback address of our gateway.
          .sslParameters(new SSLParameters())
          .sslSocketFactory(tls.context().getSocketFactory())
          .password(Files.readString(credentials.resolve("operator.password")).strip());
    }
    HostAndPort address = new HostAndPort(gateway.getHostString(), gateway.getPort());
    return new Endpoints(nodes, address, redis.build(), OptionalLong.empty());
  }

  public Endpoints upToRun(long run) {
    return new Endpoints(nodes, gateway, redis, OptionalLong.of(run));
  }

  public static Path operatorFile(Path credentials) {
    return credentials.resolve("operator.credentials");
  }
}
