package org.evbuf.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.evbuf.client.ClientOptions;
import org.evbuf.gateway.Gateway;
import org.evbuf.gateway.GatewayOptions;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;

/** Readouts and workers, as Redis clients of a temporary gateway. */
final class GatewayLoad implements Load {
  private static final int WORKERS = 8;
  private static final int EVENTS_PER_ROUND = 16;

  private final Gateway gateway;

  /** One for each readout, and then those of the workers. */
  private final List<RespConnection> connections = new ArrayList<>();

  private long nextEvent;
  private long finished;

  GatewayLoad(TemporaryCluster cluster) throws IOException {
    ClientOptions options = cluster.clientOptions(Role.OPERATOR);
    gateway = Gateway.start(GatewayOptions.of(options, 0));
    try {
      connect(gateway.address(), options.credentials());
    } catch (IOException | GeneralSecurityException e) {
      close();
      throw new IOException("can't connect to the temporary gateway", e);
    }
  }

  private void connect(InetSocketAddress address, Credentials credentials)
      throws IOException, GeneralSecurityException {
    SocketFactory sockets =
        credentials.secured() ? trusting(credentials.caPem()) : SocketFactory.getDefault();
    while (connections.size() < READOUTS + WORKERS) {
      var connection =
          new RespConnection(sockets.createSocket(address.getAddress(), address.getPort()));
      connections.add(connection);
      if (credentials.secured()) {
        connection.send("AUTH", credentials.password());
      }
    }
  }

  private static SocketFactory trusting(String caPem) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry(
        "ca",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(caPem.getBytes(US_ASCII))));
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }

  @Override
  public void run(Duration time) throws IOException {
    List<RespConnection> workers = connections.subList(READOUTS, connections.size());
    for (Deadline end = Deadline.after(time); !end.passed(); ) {
      for (RespConnection worker : workers) {
        worker.send("EV.CLAIM", "COUNT", 4, "LEASE", 1000, "WAIT", 0);
      }
      for (int i = 0; i < EVENTS_PER_ROUND; i += 2) {
        triggerTwo();
      }
      for (RespConnection worker : workers) {
        List<Object> replies = worker.replies();
        if (replies.get(replies.size() - 1) instanceof List<?> claims) {
          for (Object claim : claims) {
            finish(worker, (List<?>) claim);
          }
        }
      }
      for (RespConnection readout : connections.subList(0, READOUTS)) {
        readout.replies();
      }
    }
  }

  private void triggerTwo() throws IOException {
    long first = nextEvent++;
    long second = nextEvent++;
    for (int i = 0; i < READOUTS; i++) {
      RespConnection readout = connections.get(i);
      byte[] one = Load.fragment(first, i);
      byte[] other = Load.fragment(second, i);
      if (i % 2 == 0) {
        readout.send("EV.MPUT", RUN, first, i, one, second, i, other);
      } else {
        readout.send("EV.PUT", RUN, first, i, one);
        readout.send("EV.PUT", RUN, second, i, other);
      }
    }
  }

  private void finish(RespConnection worker, List<?> claim) throws IOException {
    Object event = claim.get(claim.indexOf("event") + 1);
    Object token = claim.get(claim.indexOf("token") + 1);
    if (++finished % 4 == 0) {
      worker.send(finished % 8 == 0 ? "EV.READ" : "EV.RENEW", RUN, event, token);
    }
    worker.send(finished % 19 == 0 ? "EV.KEEP" : "EV.DELETE", RUN, event, token);
  }

  @Override
  public long finished() {
    return finished;
  }

  @Override
  public void close() throws IOException {
    gateway.close();
    for (RespConnection connection : connections) {
      connection.close();
    }
  }
}
