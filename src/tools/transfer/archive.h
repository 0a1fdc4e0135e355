// A backup's directory: a snapshot, and the log from there on. docs/formats/backup.md has the bytes.
#pragma once

#include "node/machine/apply/applier.h"
#include "tools/transfer/errand.h"

namespace lockstep::transfer {

// Names all of the backup that is durable. Whatever else is in its files was cut short, and is ignored.
struct Contents {
  static constexpr View kFileName = "contents";
  static constexpr uint32_t kFormat = 1;
  struct LogFile {
    Position first = 0;
    uint64_t bytes = 0;
    FIELDS(first, bytes)
  };

  uint32_t format = kFormat;
  ClusterId cluster = 0;
  Bytes checkpoint;  // the snapshot's; empty until that is whole
  std::vector<LogFile> log;
  Position last = 0;
  UnixMs last_time = 0;
  FIELDS(format, cluster, checkpoint, log, last, last_time)
};

// An idle log writes nothing, so its entries do not show how long the data stayed as it was.
struct Idle {
  static constexpr View kFileName = "idle";

  Position after = 0;
  UnixMs until = 0;
  FIELDS(after, until)
};

class Archive {
 public:
  Archive(io::Disk& disk, Bytes directory);                           // reads the contents, if it is a backup
  static Archive open_whole(io::Disk& disk, const Bytes& directory);  // or throws
  bool exists() const { return contents_.cluster != 0; }
  bool whole() const;
  const Contents& contents() const { return contents_; }
  machine::Checkpoint snapshot() const { return must(machine::Checkpoint::decode(contents_.checkpoint)); }
  Bytes snapshot_directory() const { return directory_ + "/snapshot"; }
  void check_snapshot(View directory) const;                         // the backup's own, or a copy of it
  void check_presence(std::span<const Bytes> snapshot_files) const;  // of those and the log's; it is quick
  struct End {
    Position position = 0;
    UnixMs time = 0;  // up to which it has every entry
  };
  End end() const;                 // of the log, or of the snapshot if that is later
  raft::Stamp last_stamp() const;  // of the entry there; reads the log's last file
  Bytes describe() const;          // the positions and times that can be restored

  void begin(ClusterId cluster, Position after);  // forgets any log
  void append(const feed::Entry& entry);
  void set_snapshot(const machine::Checkpoint& checkpoint) { contents_.checkpoint = checkpoint.encode(); }
  void commit();              // makes all of that durable
  void note_idle(Idle idle);  // once that position has been committed

  // The entries after the snapshot, in order, until `visit` returns false. Safe beside a process that appends.
  void replay(Visitor<bool(feed::Entry entry)> visit) const;

 private:
  Bytes path_of(const Contents::LogFile& file) const;
  void write_block();
  void replay(std::span<const Contents::LogFile> files, Position next, Visitor<bool(feed::Entry entry)> visit) const;

  io::Disk& disk_;
  Bytes directory_;
  Contents contents_;
  Idle idle_;
  std::unique_ptr<io::File> file_;  // the last of the log, once this process has written to it
  Bytes block_;
  Position block_first_ = 0;
};

}  // namespace lockstep::transfer
