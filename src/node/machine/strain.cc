#include "node/machine/strain.h"

namespace lockstep::machine {
namespace {

template <size_t Index = 0>
std::optional<Strain> parse_from(View detail) {
  if constexpr (Index == std::variant_size_v<Strain>) {
    return std::nullopt;
  } else {
    using Message = std::variant_alternative_t<Index, Strain>;
    if (detail.starts_with(Message::kWord)) {
      if (const auto message = deserialize<Message>(detail.substr(Message::kWord.size()))) return *message;
    }
    return parse_from<Index + 1>(detail);
  }
}

}  // namespace

Bytes detail_of(const Strain& strain) {
  return std::visit([](const auto& message) { return Bytes(message.kWord) + serialize(message); }, strain);
}

std::optional<Strain> parse_strain(View detail) { return parse_from(detail); }

std::optional<Strain> strain_in(View operation) {
  return kind_of(operation) == Kind::kStrain ? parse_strain(operation.substr(1)) : std::nullopt;
}

}  // namespace lockstep::machine
