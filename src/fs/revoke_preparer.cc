#include "fs/revoke_preparer.h"

#include "base/invariant.h"

namespace gyrefs::fs {

Task<> RevokePreparer::prepare_revoke(token::TokenKey key, Range range, token::TokenMode retained_mode) {
  if (key.kind == token::TokenKind::kMetanode) {
    watches_.start_token_release(key.inode);
    co_return co_await owner_.close(key.inode);
  }
  const InodeReference inode = inodes_.find(key.inode);
  // A new metanode looks for dirty writes, delegations and watchers among the holders of the open token.
  if (inode != nullptr && (key.kind == token::TokenKind::kData || key.kind == token::TokenKind::kOpen)) {
    if (GYREFS_GUARD(revoke_flush)) co_await flusher_.flush(inode);
    GYREFS_CHECK_INVARIANT(I5, key.kind != token::TokenKind::kData || !inode->dirty.overlaps(range));
    if (GYREFS_GUARD(revoked_delegation)) inode->publication.drop_delegation();
    if (key.kind == token::TokenKind::kOpen) inode->publication.cancel_registration();
  }
  if (retained_mode != token::TokenMode::kNone) co_return;
  if (key.kind == token::TokenKind::kAttributes && inode != nullptr) inode->attributes = {};
  if (key.kind != token::TokenKind::kData) co_return;
  if (inode != nullptr) {
    inode->drop_size(range);
    inode->contents.mappings.erase(range);
  }
  co_await inodes_.invalidate_pages(key.inode, range);
}

}  // namespace gyrefs::fs
