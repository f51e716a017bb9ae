import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * An ordinary gateway, which knows nothing of Abreast. Stores reach it by TLS. It passes each of
 * their messages to the issuer, which it finds by name and also reaches by TLS, and counts each in
 * StatsD. A message has two bytes of length in front, as is usual for ISO 8583.
 *
 * <p>Usage: Gateway PORT ISSUER:PORT STATSD:PORT LINK_SECONDS
 */
public final class Gateway {
  private static final int TIMEOUT_MS = 30_000;

  private final URI issuer;
  private final URI statsd;
  // A link is replaced when it is this old, and so follows the issuer's name to a new address.
  private final long linkLastsNs;
  private final DatagramSocket metrics = new DatagramSocket();
  private final String host = InetAddress.getLocalHost().getHostName();

  private Gateway(String[] arguments) throws IOException {
    issuer = URI.create("//" + arguments[1]);
    statsd = URI.create("//" + arguments[2]);
    linkLastsNs = Long.parseLong(arguments[3]) * 1_000_000_000;
  }

  public static void main(String[] arguments) throws IOException {
    Gateway gateway = new Gateway(arguments);
    int port = Integer.parseInt(arguments[0]);
    try (ServerSocket stores = SSLServerSocketFactory.getDefault().createServerSocket(port)) {
      while (true) {
        Socket store = stores.accept();
        new Thread(() -> gateway.serve(store)).start();
      }
    }
  }

  private void serve(Socket store) {
    try (store) {
      byte[] request = receive(store);
      while (true) {
        try (Socket link = dialIssuer()) {
          for (long began = System.nanoTime(); System.nanoTime() - began < linkLastsNs; ) {
            send(link, request);
            send(store, receive(link));
            count("payments");
            request = receive(store);
          }
        }
      }
    } catch (EOFException hungUp) {
      count("hang_ups");
    } catch (IOException failure) {
      System.err.println("Dropped " + store.getRemoteSocketAddress() + ": " + failure);
    }
  }

  private Socket dialIssuer() throws IOException {
    SSLSocket link =
        (SSLSocket) SSLSocketFactory.getDefault().createSocket(issuer.getHost(), issuer.getPort());
    SSLParameters parameters = link.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS"); // its certificate must have that name
    link.setSSLParameters(parameters);
    link.setSoTimeout(TIMEOUT_MS);
    return link;
  }

  private void count(String what) {
    byte[] line = (host + "." + what + ":1|c").getBytes(StandardCharsets.US_ASCII);
    try {
      var address = new InetSocketAddress(InetAddress.getByName(statsd.getHost()), statsd.getPort());
      metrics.send(new DatagramPacket(line, line.length, address));
    } catch (IOException failure) {
      System.err.println("Could not count: " + failure);
    }
  }

  private static byte[] receive(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] message = new byte[input.readUnsignedShort()];
    input.readFully(message);
    return message;
  }

  private static void send(Socket socket, byte[] message) throws IOException {
    ByteBuffer framed = ByteBuffer.allocate(2 + message.length);
    socket.getOutputStream().write(framed.putShort((short) message.length).put(message).array());
  }
}
