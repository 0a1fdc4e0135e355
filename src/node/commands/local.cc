// The commands that belong to a connection or a node. src/node/server runs them.
#include "node/commands/families.h"

namespace lockstep::commands {
namespace {

constexpr Command local(View name, int arity, View syntax, View summary, uint32_t flags = 0, KeySpec keys = kNoKeys) {
  return {name, nullptr, arity, kLocal | kNoScript | flags, keys, syntax, summary};
}

constexpr Command help(View name) { return local(name, 2, "", "Lists the subcommands."); }

constexpr Command unsupported(View name, View why) { return local(name, -1, "", why, kUnsupported); }

constexpr View kKeys = "key [key ...]";
constexpr View kChannels = "channel [channel ...]";
constexpr View kAnyChannels = "[channel ...]";

constexpr Command kConnection[] = {
    local("auth", -2, "[user] password", "Logs in.", kFast),
    local("hello", -1, "[protocol [AUTH user password] [SETNAME name]]", "Chooses RESP2 or RESP3, and may log in.",
          kFast),
    local("quit", -1, "", "Closes the connection.", kFast),
    local("reset", 1, "", "Makes the connection as it was when new.", kFast),
    local("client|id", 2, "", "Gives this connection's number on this node."),
    local("client|info", 2, "", "Describes this connection."),
    local("client|list", -2, "[TYPE type] [ID id [id ...]]",
          "Describes this node's connections, and other nodes' named ones."),
    local("client|kill", -3,
          "[ID id] [TYPE type] [USER user] [ADDR address] [LADDR address] [MAXAGE seconds] [SKIPME yes|no]",
          "Closes connections of this node.", kAdmin),
    local("client|unblock", -3, "id [TIMEOUT|ERROR]", "Ends a blocking command of another connection.", kAdmin),
    local("client|pause", -3, "timeout-ms [WRITE|ALL]",
          "Holds back the commands, or the writes, of this node's clients.", kAdmin),
    local("client|unpause", 2, "", "Ends a pause.", kAdmin),
    local("client|getname", 2, "", "Gives this connection's name."),
    local("client|setname", 3, "name", "Names this connection."),
    local("client|setinfo", 4, "LIB-NAME|LIB-VER value", "Records the client library."),
    local("client|reply", 3, "ON|OFF|SKIP", "Turns replies on or off."),
    local("client|import-source", 3, "ON|OFF", "Lets this connection find keys that have expired, in import mode.",
          kAdmin | kSince6),
    local("client|no-evict", 3, "ON|OFF", "Is accepted, and has no effect."),
    local("client|no-touch", 3, "ON|OFF", "Is accepted, and has no effect."),
    local("client|tracking", -3, "ON|OFF [REDIRECT id] [PREFIX prefix ...] [BCAST] [OPTIN] [OPTOUT] [NOLOOP]",
          "Asks to be told when keys that were read change, on any node."),
    local("client|caching", 3, "YES|NO", "Says whether the next command's keys are tracked."),
    local("client|trackinginfo", 2, "", "Describes this connection's tracking."),
    local("client|getredir", 2, "", "Gives the connection that is told of changes instead of this one."),
    help("client|help"),
};

constexpr Command kTransactions[] = {
    local("multi", 1, "", "Starts a transaction.", kFast),
    local("exec", 1, "", "Runs the transaction, unless a watched key has changed."),
    local("discard", 1, "", "Drops the transaction.", kFast),
    local("watch", -2, kKeys, "Makes the next transaction depend on these keys not changing.", kFast, kAllKeys),
    local("unwatch", 1, "", "Forgets the watched keys.", kFast),
};

constexpr Command kPubSub[] = {
    local("subscribe", -2, kChannels, "Listens to what any node's clients publish on these channels."),
    local("psubscribe", -2, "pattern [pattern ...]", "Listens to the channels that match."),
    local("ssubscribe", -2, kChannels, "Listens to shard channels.", 0, kAllKeys),
    local("unsubscribe", -1, kAnyChannels, "Stops listening to these channels, or to all."),
    local("punsubscribe", -1, "[pattern ...]", "Stops listening to these patterns, or to all."),
    local("sunsubscribe", -1, kAnyChannels, "Stops listening to these shard channels, or to all.", 0, kAllKeys),
    local("pubsub|channels", -2, "[pattern]", "Lists the channels with subscribers on any node."),
    local("pubsub|shardchannels", -2, "[pattern]", "Lists the shard channels with subscribers on any node."),
    local("pubsub|numsub", -2, kAnyChannels, "Counts all nodes' subscribers of channels."),
    local("pubsub|shardnumsub", -2, kAnyChannels, "Counts all nodes' subscribers of shard channels."),
    local("pubsub|numpat", 2, "", "Counts the patterns with subscribers on any node."),
    help("pubsub|help"),
};

constexpr Command kCluster[] = {
    local("cluster|slots", 2, "", "Gives every slot to the node for this client's address."),
    local("cluster|shards", 2, "", "Describes the one shard."),
    local("cluster|nodes", 2, "", "Describes the shard's nodes, one a line."),
    local("cluster|info", 2, "", "Says whether this node serves."),
    local("cluster|myid", 2, "", "Gives this node's id."),
    local("cluster|keyslot", 3, "key", "Gives the slot of a key."),
    local("cluster|replicas", 3, "id", "Describes the nodes that the map lists as replicas."),
    local("cluster|slaves", 3, "id", "Is the old name of CLUSTER REPLICAS."),
    local("cluster|myshardid", 2, "", "Gives the id of the one shard."),
    help("cluster|help"),
    local("readonly", 1, "", "On the cluster port, lets this connection read at any node without MOVED.", kFast),
    local("readwrite", 1, "", "Undoes READONLY.", kFast),
    local("asking", 1, "", "Is accepted, and has no effect.", kFast),
};

constexpr View kUsersFromFile = "Users come from the node's --password-file, which it reads again when it changes.";
constexpr View kNoReplication = "Every data node has a full copy and takes writes; add one with `lockstep node`.";
constexpr View kNoRdb = "Every acknowledged write is already saved in the log; `lockstep export` writes an RDB file.";
constexpr View kNoSlots = "Every node holds every key, and nodes join by themselves; see `lockstep status`.";
constexpr View kNoModules = "Modules could make copies differ; use EVAL or FUNCTION.";
constexpr View kSeeInfo = "See INFO, SLOWLOG and `lockstep status`.";

constexpr Command kNode[] = {
    local("strict", -2, "command [argument ...]",
          "Runs a read that reflects every write acknowledged anywhere before it."),
    local("consistency", 2, "STRICT|SESSION|ORDERED",
          "Sets whether this connection's reads are strict, or that nothing runs behind a refusal.", kFast),
    local("once", -4, "[UNTIL unix-ms] client-id sequence command [argument ...]",
          "Runs a command at most once, however often and wherever it is sent.", kWrite),
    local("lockstep|position", 2, "", "Gives the log position that this node has applied.", kFast),
    local("lockstep|await", 3, "position", "Waits until this node has applied a position."),
    local("lockstep|digest", -2, "[AT position]", "Gives a position, and a hash of all data as of it."),
    local("lockstep|hotkeys", -2, "[count]",
          "Lists the keys that this node has lately read and the cluster has lately written most, with their rates.",
          kSince6),
    local("lockstep|watch", -3, kKeys, "Acts as WATCH, and gives the point from which the keys are watched.", kFast,
          {2, -1, 1}),
    local("lockstep|rewatch", -4, "point key [key ...]", "Watches keys from a point that any node gave.", kFast,
          {3, -1, 1}),
    help("lockstep|help"),
    local("wait", 3, "nodes timeout-ms",
          "Waits until this many other data nodes have applied this connection's writes.", kBlocking),
    local("waitaof", 4, "local replicas timeout-ms",
          "Says on how many log replicas this connection's writes are saved."),
    local("info", -1, "[section ...]", "Describes this node."),
    local("role", 1, "", "Says master, or on the cluster port what the map says.", kFast),
    local("save", 1, "", "Does nothing, as every acknowledged write is saved.", kAdmin),
    local("lastsave", 1, "", "Gives the present time, as every acknowledged write is saved.", kFast),
    local("sentinel", -1, "subcommand [master-name]",
          "On the Sentinel port, names the node for this client's address."),
    local("monitor", 1, "", "Shows the commands that this node's clients send.", kAdmin),
    local("command", -1, "", "Describes all commands."),
    local("command|info", -2, "[name ...]", "Gives the arity, flags and keys of commands."),
    local("command|docs", -2, "[name ...]", "Gives the summary and syntax of commands."),
    local("command|count", 2, "", "Counts the commands."),
    local("command|list", -2, "[FILTERBY ACLCAT|PATTERN|MODULE value]", "Lists the names of commands."),
    local("command|getkeys", -3, "command [argument ...]", "Picks the keys out of a command."),
    local("command|getkeysandflags", -3, "command [argument ...]",
          "Picks the keys out of a command, with how it uses them."),
    help("command|help"),
    local("config|get", -3, "pattern [pattern ...]", "Gives the settings whose names match."),
    local("config|set", -4, "name value [name value ...]", "Changes settings.", kAdmin),
    local("config|resetstat", 2, "", "Sets this node's counts of connections and commands to zero.", kAdmin),
    help("config|help"),
    local("slowlog|get", -2, "[count]", "Gives this node's latest slow commands.", kAdmin),
    local("slowlog|len", 2, "", "Counts the slow commands that are kept.", kAdmin),
    local("slowlog|reset", 2, "", "Forgets the slow commands.", kAdmin),
    help("slowlog|help"),
    local("latency|latest", 2, "", "Gives the latest and worst delay of each kind."),
    local("latency|history", 3, "event", "Gives the recent delays of one kind."),
    local("latency|reset", -2, "[event ...]", "Forgets delays.", kAdmin),
    local("latency|histogram", -2, "[command ...]", "Says how long commands took on this node, in powers of two."),
    local("latency|doctor", 2, "", "Sums up the delays in words."),
    help("latency|help"),
    local("memory|stats", 2, "", "Says where this node's memory goes."),
    help("memory|help"),
    local("module|list", 2, "", "Gives an empty list."),
    help("module|help"),
    local("acl|whoami", 2, "", "Gives this connection's user."),
    local("acl|users", 2, "", "Lists the users.", kAdmin),
    local("acl|list", 2, "", "Lists the users with what they may do.", kAdmin),
    help("acl|help"),
    local("replconf", -2, "option value", "Prepares for SYNC.", kAdmin),
    local("sync", 1, "", "Sends all the data as an RDB file, for `redis-cli --rdb`.", kAdmin),

    unsupported("acl|setuser", kUsersFromFile),
    unsupported("acl|getuser", kUsersFromFile),
    unsupported("acl|deluser", kUsersFromFile),
    unsupported("acl|load", kUsersFromFile),
    unsupported("acl|save", kUsersFromFile),
    unsupported("acl|cat", kUsersFromFile),
    unsupported("acl|dryrun", kUsersFromFile),
    unsupported("acl|genpass", kUsersFromFile),
    unsupported("acl|log", kUsersFromFile),
    unsupported("replicaof", kNoReplication),
    unsupported("slaveof", kNoReplication),
    unsupported("failover", kNoReplication),
    unsupported("psync", kNoRdb),
    unsupported("bgsave", kNoRdb),
    unsupported("bgrewriteaof", kNoRdb),
    unsupported("migrate", "Every node holds every key; to copy one to another server use DUMP and RESTORE."),
    unsupported("cluster|meet", kNoSlots),
    unsupported("cluster|forget", kNoSlots),
    unsupported("cluster|replicate", kNoSlots),
    unsupported("cluster|failover", kNoSlots),
    unsupported("cluster|reset", kNoSlots),
    unsupported("cluster|addslots", kNoSlots),
    unsupported("cluster|delslots", kNoSlots),
    unsupported("cluster|setslot", kNoSlots),
    unsupported("cluster|countkeysinslot", kNoSlots),
    unsupported("cluster|getkeysinslot", kNoSlots),
    unsupported("cluster|addslotsrange", kNoSlots),
    unsupported("cluster|delslotsrange", kNoSlots),
    unsupported("cluster|flushslots", kNoSlots),
    unsupported("cluster|bumpepoch", kNoSlots),
    unsupported("cluster|set-config-epoch", kNoSlots),
    unsupported("cluster|saveconfig", kNoSlots),
    unsupported("cluster|links", kNoSlots),
    unsupported("cluster|count-failure-reports", kNoSlots),
    unsupported("restore-asking", kNoSlots),
    unsupported("shutdown", "Stop a node with SIGTERM, and it drains its clients."),
    unsupported("config|rewrite", "Settings of the cluster are saved in the log, and those of a node are its flags."),
    unsupported("module|load", kNoModules),
    unsupported("module|loadex", kNoModules),
    unsupported("module|unload", kNoModules),
    unsupported("lolwut", kSeeInfo),
    unsupported("pfdebug", kSeeInfo),
    unsupported("pfselftest", kSeeInfo),
    unsupported("debug", "To compare copies use LOCKSTEP DIGEST; `lockstep inspect` reads a stopped member's files."),
    unsupported("memory|doctor", kSeeInfo),
    unsupported("memory|malloc-stats", kSeeInfo),
    unsupported("memory|purge", kSeeInfo),
    unsupported("latency|graph", kSeeInfo),
};

}  // namespace

Family connection_family() { return {"connection", kConnection}; }
Family transaction_family() { return {"transactions", kTransactions}; }
Family subscription_family() { return {"pubsub", kPubSub}; }
Family cluster_family() { return {"cluster", kCluster}; }
Family node_family() { return {"server", kNode}; }

}  // namespace lockstep::commands
