#include "log/replica/admin.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "log/feed/belonging.h"

namespace lockstep::log {
namespace {

constexpr Duration kInquiryPatience = 700ms;
constexpr Duration kAnswersApart = 100ms;
constexpr Duration kOrderPatience = 10s;
constexpr Duration kListenPatience = 5s;
constexpr Duration kProgressPatience = 15s;
constexpr View kNoReply = "no reply in time";
constexpr Duration kRetryAfter = 25ms;
constexpr size_t kGreetedAtOnce = 256;

std::vector<raft::Address> sorted(std::vector<raft::Address> addresses) {
  std::ranges::sort(addresses);
  return addresses;
}

// Unavailable while waiting may help.
Status check_all_empty(const Survey& survey) {
  std::vector<raft::Address> own;
  for (const auto& [address, standing] : survey) {
    if (absl::IsPermissionDenied(standing.status())) return standing.status();
    if (standing.ok() && standing->cluster != 0) {
      return absl::AlreadyExistsError(
          fmt::format("{} is not empty: it belongs to cluster {:016x}", address, standing->cluster));
    }
    if (standing.ok()) own.push_back(standing->address);
  }
  for (const auto& [address, standing] : survey) {
    if (standing.ok()) continue;
    return absl::UnavailableError(fmt::format("{} does not answer: {}", address, message_of(standing.status())));
  }
  for (const auto& [address, standing] : survey) {
    if (sorted(standing->replicas) == sorted(own)) continue;
    return absl::InvalidArgumentError(fmt::format("{} was started with --log {}, but the replicas are {}", address,
                                                  fmt::join(standing->replicas, ","), fmt::join(own, ",")));
  }
  return {};
}

// The one that most answers are from, since a list may name a stranger. 0 after a tie.
ClusterId cluster_in(const Survey& survey) {
  std::map<ClusterId, size_t> answers;
  for (const auto& [address, standing] : survey) {
    if (standing.ok() && standing->cluster != 0) ++answers[standing->cluster];
  }
  std::pair<ClusterId, size_t> most;
  for (const auto& [cluster, count] : answers) {
    if (count >= most.second) most = {count > most.second ? cluster : 0, count};
  }
  return most.first;
}

// The rule by which a new node joins. An empty replica whose own list names the cluster is waiting to be of it.
Status check_is_meant(ClusterId cluster, const Survey& listed) {
  std::set<raft::Address> named;
  std::set<raft::Address> former;
  for (const auto& [address, standing] : listed) {
    if (!standing.ok() || standing->cluster != cluster) continue;
    named.insert(standing->replicas.begin(), standing->replicas.end());
    if (standing->former) former.insert(standing->former->begin(), standing->former->end());
  }
  const auto is_named = [&](const raft::Address& address) { return named.contains(address); };
  feed::Belonging belonging{.listed = listed.size()};
  for (const auto& [address, standing] : listed) {
    if (standing.ok() && standing->cluster != 0) {
      belonging.own += standing->cluster == cluster ? 1 : 0;
    } else if (is_named(address) || (standing.ok() && std::ranges::any_of(standing->replicas, is_named))) {
      ++belonging.own;
    } else if (former.contains(address)) {
      ++belonging.former;
    }
  }
  if (belonging.is_meant()) return {};
  return absl::OutOfRangeError(fmt::format(
      "only {} of the {} addresses in --log belong to cluster {:016x}. If that is the one meant, give --log {}",
      belonging.own, listed.size(), cluster, fmt::join(named, ",")));
}

// Returns whether a cluster is left.
bool drop_strangers(Survey& listed) {
  while (const ClusterId cluster = cluster_in(listed)) {
    const Status meant = check_is_meant(cluster, listed);
    if (meant.ok()) return true;
    for (auto& [address, standing] : listed) {
      if (standing.ok() && standing->cluster == cluster) standing = meant;
    }
  }
  return false;
}

// The leader's replicas. Failing that, whom the others follow: it may have been added since the list was written.
std::vector<raft::Address> named_in(const Survey& survey) {
  if (const Standing* leader = leader_in(survey)) return leader->replicas;
  const ClusterId cluster = cluster_in(survey);
  std::vector<raft::Address> followed;
  for (const auto& [address, standing] : survey) {
    if (standing.ok() && standing->cluster == cluster && !standing->leader.empty())
      followed.push_back(standing->leader);
  }
  return followed;
}

// Fails if the request is to remove something that the leader does not know.
Status find_subject(const AdminRequest& request, const Standing& leader) {
  const auto* removal = std::get_if<RemoveNode>(&request);
  const auto is_it = [&](const NodeStanding& node) { return node.member.peer_address == removal->address; };
  if (removal != nullptr && std::ranges::none_of(leader.nodes, is_it) &&
      !(leader.dropped && std::ranges::count(*leader.dropped, removal->address) > 0)) {
    return failure("no member has the peer address {}; see `lockstep status`", removal->address);
  }
  const auto* change = std::get_if<ChangeReplica>(&request);
  if (change != nullptr && !change->add && std::ranges::count(leader.replicas, change->address) == 0) {
    return failure("{} is not one of the replicas, which are {}", change->address, fmt::join(leader.replicas, ","));
  }
  return {};
}

Status lack_of_standing(const Result<AdminReply>& reply) {
  if (!reply.ok()) return reply.status();
  const auto* outcome = std::get_if<Outcome>(&*reply);
  return outcome != nullptr ? absl::UnavailableError(outcome->message) : feed::garbled();
}

Status outcome_in(const Result<AdminReply>& reply) {
  if (!reply.ok()) return absl::UnavailableError(reply.status().message());
  const auto* outcome = std::get_if<Outcome>(&*reply);
  return outcome == nullptr ? feed::garbled() : Status(outcome->code, outcome->message);
}

// Whether another replica finds that one silent too, so that it is not merely far from here.
bool is_missed(const raft::Address& replica, const Survey& survey) {
  if (const Standing* leader = leader_in(survey))
    return replica != leader->address && !(leader->heard && std::ranges::count(*leader->heard, replica) > 0);
  return std::ranges::any_of(survey, [&](const auto& asked) {
    const Result<Standing>& standing = asked.second;
    return standing.ok() && standing->awaited && std::ranges::count(standing->awaited->replicas, replica) > 0;
  });
}

}  // namespace

const Standing* leader_in(const Survey& survey) {
  const ClusterId cluster = cluster_in(survey);
  const Standing* leader = nullptr;
  for (const auto& [address, standing] : survey) {
    if (!standing.ok() || standing->cluster != cluster || !standing->leads()) continue;
    if (leader == nullptr || standing->term > leader->term) leader = &*standing;
  }
  if (leader == nullptr) return nullptr;
  const size_t past = std::ranges::count_if(survey, [&](const auto& other) {
    return other.second.ok() && other.second->cluster == leader->cluster && other.second->term > leader->term;
  });
  return past >= raft::majority_of(leader->replicas.size()) ? nullptr : leader;
}

bool is_followed(const Standing& leader, const Survey& survey) {
  const size_t in_its_term = std::ranges::count_if(leader.replicas, [&](const raft::Address& replica) {
    return std::ranges::any_of(survey, [&](const auto& answer) {
      const Result<Standing>& standing = answer.second;
      return standing.ok() && standing->address == replica && standing->cluster == leader.cluster &&
             standing->term == leader.term && standing->trusted;
    });
  });
  return in_its_term >= raft::majority_of(leader.replicas.size());
}

bool is_of_stranger(const Result<Standing>& answer) { return absl::IsOutOfRange(answer.status()); }

Status lack_of_leader(const Survey& survey) {
  for (const auto& [address, standing] : survey) {
    if (is_of_stranger(standing)) return absl::UnavailableError(standing.status().message());
  }
  const auto is_denied = [](const auto& asked) { return absl::IsPermissionDenied(asked.second.status()); };
  const auto denied = std::ranges::find_if(survey, is_denied);
  if (denied != survey.end() && cluster_in(survey) == 0) return denied->second.status();
  return absl::UnavailableError("there is no leader; see `lockstep status`");
}

void tell_room(std::unique_ptr<wire::Link> link, const Room& room) {
  struct Deaf final : feed::Channel::Handler {
    void on_message(View /*head*/, raft::Slice /*bulk*/) override {}
    void on_closed(const Status& /*cause*/) override {}
  } handler;
  feed::Channel(std::move(link), handler).send(AdminReply(room));
}

Admin::Call::Call(Admin& owner, const raft::Address& to, wire::Service service, Callback<void(Result<AdminReply>)> then)
    : admin(owner),
      callee(to),
      channel(owner.endpoint_.connect(to, service), *this),
      limit(owner.loop_.alarm([this] { finish(absl::UnavailableError(Bytes(kNoReply))); })),
      done(std::move(then)) {}

void Admin::Call::on_message(View head, raft::Slice /*bulk*/) {
  auto reply = deserialize<AdminReply>(head);
  finish(reply ? Result<AdminReply>(std::move(*reply)) : feed::garbled());
}

void Admin::Call::finish(Result<AdminReply> reply) {
  const View release = channel.link().peer_release();
  release.empty() ? void(admin.releases_.erase(callee)) : void(admin.releases_[callee] = release);
  auto then = std::move(done);
  admin.calls_.remove_if([this](const Call& other) { return &other == this; });
  then(std::move(reply));
}

Admin::Admin(io::Loop& loop, wire::Endpoint& endpoint, std::vector<raft::Address> replicas)
    : loop_(loop),
      endpoint_(endpoint),
      replicas_(std::move(replicas)),
      later_(loop.alarm([this] { std::exchange(later_task_, nullptr)(); })) {}

void Admin::later(Task task) {
  later_task_ = std::move(task);
  later_->after(kRetryAfter);
}

void Admin::ask(const raft::Address& replica, const AdminRequest& request, Duration patience,
                Callback<void(Result<AdminReply>)> done) {
  Call& call = calls_.emplace_back(*this, replica, wire::Service::kAdmin, std::move(done));
  call.channel.send(request);
  call.limit->after(patience);
}

void Admin::survey(Callback<void(Survey)> done) {
  surveyed_ = std::move(done);
  for (const raft::Address& replica : replicas_) inquire(replica);
}

void Admin::inquire(const raft::Address& replica) {
  ++awaited_;
  survey_.emplace_back(replica, absl::UnavailableError("not asked yet"));
  ask(replica, inquiry_, far_ ? feed::kDialPatienceMax : kInquiryPatience,
      [this, index = survey_.size() - 1, asked = loop_.now()](Result<AdminReply> reply) {
        auto* standing = reply.ok() ? std::get_if<Standing>(&*reply) : nullptr;
        survey_[index].second = standing != nullptr ? Result<Standing>(std::move(*standing)) : lack_of_standing(reply);
        if (standing != nullptr) slowest_ = std::max(slowest_, loop_.now() - asked);
        for (Call& call : calls_) {
          if (far_ && standing != nullptr && is_missed(call.callee, survey_))
            call.limit->after(std::min(kAnswersApart + slowest_, kInquiryPatience));
        }
        if (--awaited_ == 0) conclude_survey();
      });
}

void Admin::conclude_survey() {
  const auto may_be_far = [&](const auto& asked) {
    return message_of(asked.second.status()) == kNoReply && !is_missed(asked.first, survey_);
  };
  if (std::ranges::any_of(survey_, may_be_far) && !std::exchange(far_, true)) {
    survey_.clear();
    return survey(std::exchange(surveyed_, nullptr));
  }
  if (wary_) wary_ = !drop_strangers(survey_);
  for (const raft::Address& other : named_in(survey_)) {
    const auto is_it = [&](const auto& asked) {
      return asked.first == other || (asked.second.ok() && asked.second->address == other);
    };
    if (std::ranges::none_of(survey_, is_it)) inquire(other);
  }
  if (awaited_ > 0) return;
  far_ = false;
  std::exchange(surveyed_, nullptr)(std::exchange(survey_, {}));
}

void Admin::survey_until(Instant deadline, Judge judge) {
  survey([this, deadline, judge = std::move(judge)](const Survey& survey) mutable {
    if (judge(survey, loop_.now() >= deadline)) return;
    later([this, deadline, judge = std::move(judge)]() mutable { survey_until(deadline, std::move(judge)); });
  });
}

void Admin::ask_room(std::vector<raft::Address> nodes, Callback<void(std::optional<Room>)> done) {
  if (nodes.empty()) return done(std::nullopt);
  const raft::Address node = nodes.front();
  nodes.erase(nodes.begin());
  auto then = [this, nodes = std::move(nodes), done = std::move(done)](const Result<AdminReply>& reply) mutable {
    const auto* room = reply.ok() ? std::get_if<Room>(&*reply) : nullptr;
    room != nullptr ? done(*room) : ask_room(std::move(nodes), std::move(done));
  };
  calls_.emplace_back(*this, node, wire::Service::kRoom, std::move(then)).limit->after(kInquiryPatience + slowest_);
}

// Every release serves Service::kRoom, and greets its caller even if it has nothing to say.
void Admin::greet(std::vector<raft::Address> nodes, Task done) {
  if (nodes.empty()) return done();
  struct Wave {
    size_t awaited;
    std::vector<raft::Address> rest;
    Task done;
  };
  const size_t count = std::min(nodes.size(), kGreetedAtOnce);
  const auto wave = std::make_shared<Wave>(count, std::vector(nodes.begin() + count, nodes.end()), std::move(done));
  const auto then = [this, wave](const Result<AdminReply>& /*reply*/) {
    if (--wave->awaited == 0) greet(std::move(wave->rest), std::move(wave->done));
  };
  for (const raft::Address& node : std::span(nodes).first(count))
    calls_.emplace_back(*this, node, wire::Service::kRoom, then).limit->after(kInquiryPatience + slowest_);
}

void Admin::init(Callback<void(Result<ClusterId>)> done) {
  const ClusterId cluster = loop_.entropy() | 1;
  form({.cluster = cluster}, [cluster, done = std::move(done)](const Status& status) mutable {
    done(status.ok() ? Result<ClusterId>(cluster) : status);
  });
}

void Admin::found(const raft::Address& replica, const AdminRequest& request, Callback<void(Status)> done) {
  ask(replica, request, kOrderPatience, [this, done = std::move(done)](const Result<AdminReply>& reply) mutable {
    if (const Status status = outcome_in(reply); !status.ok()) return done(status);
    survey_until(loop_.now() + kProgressPatience, [done = std::move(done)](const Survey& survey, bool last) mutable {
      const bool led = leader_in(survey) != nullptr;
      if (led || last)
        done(led ? Status() : failure("the order was taken, but the log has no leader yet; see `lockstep status`"));
      return led || last;
    });
  });
}

void Admin::form(Form form, Callback<void(Status)> done) {
  survey_until(loop_.now() + kListenPatience, [this, form = std::move(form), done = std::move(done)](
                                                  const Survey& survey, bool last) mutable {
    const Status empty = check_all_empty(survey);
    if (absl::IsUnavailable(empty) && !last) return false;
    if (!empty.ok()) {
      done(empty);
      return true;
    }
    // Always the same replica, so that of two commands at once one is refused.
    const auto& first = *std::ranges::min_element(survey, {}, [](const auto& asked) { return asked.second->address; });
    form.base.membership.replicas = first.second->replicas;
    found(first.first, form, std::move(done));
    return true;
  });
}

void Admin::command(AdminRequest request, Callback<void(View)> progress, Callback<void(Status)> done) {
  struct Errand {
    Admin& admin;
    AdminRequest request;
    Callback<void(View)> progress;
    Callback<void(Status)> done;
    Status last;
    Instant news_at;
    bool begun = false;    // after that, what is missing may be this errand's own work
    raft::Address leader;  // while it is at work on the request

    // A survey can take seconds, and a leader that is not asked for so long takes the operator to have given up.
    static void step(const std::shared_ptr<Errand>& errand) {
      if (!errand->leader.empty()) return order(errand, feed::kDialPatienceMax);
      errand->admin.survey([errand](const Survey& survey) {
        const Standing* leader = leader_in(survey);
        if (leader == nullptr) return judge(errand, lack_of_leader(survey));
        const Status found = errand->begun ? Status() : find_subject(errand->request, *leader);
        if (!found.ok()) {
          const Status unsure =
              absl::UnavailableError("most replicas do not confirm the leader; see `lockstep status`");
          return judge(errand, is_followed(*leader, survey) ? found : unsure);
        }
        errand->begun = true;
        errand->leader = leader->address;
        order(errand, kOrderPatience);
      });
    }
    static void order(const std::shared_ptr<Errand>& errand, Duration patience) {
      errand->admin.ask(errand->leader, errand->request, patience, [errand](const Result<AdminReply>& reply) {
        const Status status = outcome_in(reply);
        if (!reply.ok() || status == not_the_leader()) errand->leader.clear();
        judge(errand, status);
      });
    }
    static void judge(const std::shared_ptr<Errand>& errand, const Status& status) {
      const Instant now = errand->admin.loop_.now();
      if (absl::IsUnavailable(status) && std::exchange(errand->last, status) != status) {
        errand->news_at = now;
        errand->progress(message_of(status));
      }
      if (!absl::IsUnavailable(status) || now - errand->news_at > kProgressPatience) return errand->done(status);
      errand->admin.later([errand] { step(errand); });
    }
  };
  Errand::step(std::make_shared<Errand>(*this, std::move(request), std::move(progress), std::move(done)));
}

}  // namespace lockstep::log
