#include "control/grantors.h"

#include <map>

namespace ramvol {

control::Grantor make_grantor(const Incarnation& incarnation, const Address& address) {
  control::Grantor grantor;
  grantor.set_incarnation(encode_record(incarnation));
  grantor.set_address(encode_record(address));
  return grantor;
}

GrantorList list_voters(const Configuration& configuration) {
  std::map<Incarnation, Address> addresses;
  for (const Member& member : configuration.get_members()) {
    if (member.is_voter()) {
      addresses[member.incarnation] = member.address;
    }
  }
  GrantorList grantors;
  for (const auto& [incarnation, address] : addresses) {
    *grantors.Add() = make_grantor(incarnation, address);
  }
  return grantors;
}

}  // namespace ramvol
