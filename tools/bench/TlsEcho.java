import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLServerSocketFactory;

/** Sends back what it gets over TLS, with a thread for each connection. Usage: TlsEcho PORT */
public final class TlsEcho {
  private static void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException error) {
      System.err.println("A connection failed: " + error.getMessage());
    }
  }

  public static void main(String[] arguments) throws IOException {
    var pool = Executors.newCachedThreadPool();
    int port = Integer.parseInt(arguments[0]);
    try (var listener = SSLServerSocketFactory.getDefault().createServerSocket(port, 1024)) {
      while (true) {
        Socket socket = listener.accept();
        pool.execute(() -> serve(socket));
      }
    }
  }
}
