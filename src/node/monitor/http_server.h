// Just enough HTTP for probes and scrapers: one GET or HEAD a connection, answered from a table of pages.
#pragma once

#include <list>
#include <map>

#include "common/io/env.h"

namespace lockstep::monitor {

struct Page {
  int status = 200;
  Bytes text;
};

class HttpServer {
 public:
  using Pages = std::map<Bytes, Callback<Page()>, std::less<>>;  // by path

  HttpServer(io::Env& env, Pages pages);
  ~HttpServer();

  Status listen(View address);

 private:
  class Exchange;

  io::Env& env_;
  Pages pages_;
  std::list<Exchange> exchanges_;  // the oldest first, which gives way when there are too many
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace lockstep::monitor
