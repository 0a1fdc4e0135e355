// The driver for Jedis 5. ../README.md says what a driver does.

import java.util.*;
import java.util.stream.*;
import redis.clients.jedis.*;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.util.JedisClusterCRC16;

public class Driver {
  interface Job {
    String run(String attempt) throws Exception;
  }

  static String name, counter;
  static UnifiedJedis client;

  static UnifiedJedis connect(String way, int timeoutMs, Set<HostAndPort> addresses) {
    var options = DefaultJedisClientConfig.builder().timeoutMillis(timeoutMs > 0 ? timeoutMs : 2000).build();
    return switch (way) {
      case "cluster" -> new JedisCluster(addresses, options);
      case "sentinel" -> new JedisSentineled("lockstep", options, addresses, options);
      default -> new JedisPooled(addresses.iterator().next(), options);
    };
  }

  static AbstractTransaction begin() {
    if (client instanceof JedisCluster cluster) {
      cluster.get(counter); // Only a command of the cluster client itself makes it ask for a new map.
      return new Transaction(cluster.getConnectionFromSlot(JedisClusterCRC16.getSlot(counter)), false, true);
    }
    return client.transaction(false);
  }

  static String swap(String attempt) throws InterruptedException {
    try (var transaction = begin()) {
      transaction.watch(counter);
      long value = Long.parseLong(Objects.requireNonNullElse(client.get(counter), "0")) + 1;
      Thread.sleep(10);
      transaction.multi();
      var set = transaction.set(counter, String.valueOf(value));
      transaction.rpush("{" + name + "}:swaps", attempt + "=" + value);
      if (transaction.exec() == null) return "discarded";
      set.get();
      return "done";
    }
  }

  static String pipeline(String attempt) {
    List<Response<Long>> replies = new ArrayList<>();
    try (var commands = client.pipelined()) {
      for (int key = 0; key < 5; key++) replies.add(commands.hincrBy(name + ":increments:" + key, attempt, 1));
    }
    replies.forEach(Response::get);
    return "done";
  }

  static String scan(String attempt) {
    int total = 0;
    if (client instanceof JedisCluster) {
      // This visits every node of the map, replicas too, so each key may come several times.
      return "done " + client.scanIteration(1000, "scanned:*").collect(new HashSet<>()).size();
    }
    String cursor = "0";
    do {
      var page = client.scan(cursor, new ScanParams().match("scanned:*").count(1000));
      total += page.getResult().size();
      cursor = page.getCursor();
    } while (!cursor.equals("0"));
    return "done " + total;
  }

  static String publish(String attempt) {
    client.publish(name, attempt.split("-")[1]);
    return "done";
  }

  static String listen(String attempt) {
    var listener = new JedisPubSub() {
      @Override
      public void onMessage(String channel, String message) {
        System.out.println("listen " + message + " done");
      }
    };
    client.subscribe(listener, name);
    throw new IllegalStateException("the subscription has ended");
  }

  static void repeat(String worker, int pauseMs, Job job) {
    System.out.println(worker + " 0 started");
    new Thread(() -> {
      for (int number = 1, waitMs = 0; ; number++) {
        try {
          Thread.sleep(waitMs);
          waitMs = (int) (2 * pauseMs * Math.random());
          System.out.println(worker + " " + number + " " + job.run(worker + "-" + number));
        } catch (Exception error) {
          System.out.println(worker + " " + number + " failed " + error.toString().replace('\n', ' '));
          waitMs += 50;
        }
      }
    }).start();
  }

  public static void main(String[] arguments) {
    name = arguments[1];
    counter = "{" + name + "}:counter";
    var addresses = Arrays.stream(arguments).skip(3).map(port -> HostAndPort.from("127.0.0.1:" + port));
    client = connect(arguments[0], Integer.parseInt(arguments[2]), addresses.collect(Collectors.toSet()));
    for (int worker = 0; worker < 4; worker++) repeat("swap" + worker, 10, Driver::swap);
    for (int worker = 0; worker < 2; worker++) repeat("pipeline" + worker, 20, Driver::pipeline);
    repeat("scan", 200, Driver::scan);
    repeat("publish", 50, Driver::publish);
    repeat("listen", 0, Driver::listen);
  }
}
